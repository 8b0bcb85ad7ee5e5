// The response of /status.json. overview.go, problems.go, cost.go and keymap.go describe the fields.

/**
 * @typedef {object} Status
 * @property {number} time
 * @property {string} cluster_id
 * @property {"ok" | "degraded" | "unavailable"} health
 * @property {string} health_label
 * @property {Problem[]} problems
 * @property {number} range_count
 * @property {number} replicas
 * @property {number} hot_bytes
 * @property {number} pending_bytes
 * @property {number} cold_bytes
 * @property {boolean} has_all_ranges
 * @property {number} leaderless_range_count
 * @property {number} refusing_node
 * @property {number} seconds_until_writes_refused
 * @property {boolean} is_refusal_unknown
 * @property {number} interval_seconds
 * @property {Point[]} history
 * @property {Cost[]} costs
 * @property {Member[]} nodes
 * @property {Change[]} changes
 * @property {number} changes_since
 * @property {boolean} is_change_list_partial
 * @property {{first_index: number, range_count: number, cells: Cell[], is_found: boolean}} key_map
 * @property {Cell[]} busiest_ranges
 * @property {number} cost_seconds
 * @property {boolean} is_cost_partial
 * @property {{age_seconds: number, loss_seconds?: number}} [recovery_point]
 * @property {string} [searched_key] set by the page to the search that this status answers
 * @property {string} [query_error] set by the page if the server refused the parameters of the view
 */

/** @typedef {{code: string, severity: string, summary: string, action: string, cause?: string}} Problem */
/** @typedef {{item: string, rate?: number, stored_bytes: number, monthly_dollars: number}} Cost */
/** @typedef {"write" | "hot_get" | "cold_get" | "scan"} RequestClass */

/**
 * @typedef {object} Change
 * @property {string} id
 * @property {number} time
 * @property {string} kind
 * @property {number} range
 * @property {string} reason
 * @property {string} [boundary]
 * @property {boolean} [is_long]
 * @property {number[]} [nodes]
 * @property {number[]} [removed_nodes]
 */

/**
 * @typedef {object} Point
 * @property {number} time
 * @property {Record<RequestClass, number>} request_rates
 * @property {Partial<Record<RequestClass, number>>} p50
 * @property {Partial<Record<RequestClass, number>>} p99
 * @property {number} failure_rate
 * @property {Record<"put" | "get" | "head" | "list" | "delete", number>} object_rates
 * @property {number} backlog_share
 * @property {number} [missing_node_count]
 */

/**
 * @typedef {object} Member
 * @property {number} id
 * @property {string} address
 * @property {string} zone
 * @property {string} state
 * @property {string} health
 * @property {number} replicas
 * @property {number} leaders
 * @property {number} load
 * @property {number} [unknown_load_count]
 * @property {number} disk_bytes
 * @property {number} disk_limit
 * @property {number} backlog_bytes
 * @property {number} backlog_limit
 * @property {string} [degradation]
 */

/**
 * @typedef {object} Cell
 * @property {number} range
 * @property {number} leader
 * @property {number[]} replicas
 * @property {number} range_count
 * @property {number} leaderless_count
 * @property {string} start
 * @property {string} end
 * @property {number} load
 * @property {number} max_load
 * @property {number} [unknown_load_count]
 * @property {number} hot_bytes
 * @property {number} pending_bytes
 * @property {number} cold_bytes
 * @property {boolean} [is_hot_estimated]
 * @property {boolean} [is_cold_estimated]
 * @property {boolean} [is_selected]
 */

export {};
