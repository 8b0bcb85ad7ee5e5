// The response of /status.json. overview.go, cost.go and keymap.go describe the fields.

/**
 * @typedef {object} Status
 * @property {number} time
 * @property {string} cluster_id
 * @property {"ok" | "degraded" | "unavailable"} health
 * @property {Problem[]} problems
 * @property {number} range_count
 * @property {number} replicas
 * @property {number} hot_bytes
 * @property {number} pending_bytes
 * @property {number} cold_bytes
 * @property {number} refusing_node
 * @property {number} seconds_until_writes_refused
 * @property {number} interval_seconds
 * @property {Point[]} history
 * @property {Cost[]} costs
 * @property {Member[]} nodes
 * @property {Change[]} changes
 * @property {{first_index: number, range_count: number, cells: Cell[]}} key_map
 */

/** @typedef {{code: string, severity: string, summary: string, action: string}} Problem */
/** @typedef {{item: string, rate?: number, stored_bytes: number, monthly_dollars: number}} Cost */
/** @typedef {{time: number, kind: string, range: number, reason: string, boundary?: string, nodes?: number[], removed_nodes?: number[]}} Change */
/** @typedef {"write" | "hot_get" | "cold_get" | "scan"} RequestClass */

/**
 * @typedef {object} Point
 * @property {number} time
 * @property {Record<RequestClass, number>} request_rates
 * @property {Partial<Record<RequestClass, number>>} p50
 * @property {Partial<Record<RequestClass, number>>} p99
 * @property {number} failure_rate
 * @property {Record<"put" | "get" | "head" | "list" | "delete", number>} object_rates
 * @property {number} backlog_share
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
 * @property {number} disk_bytes
 * @property {number} disk_limit
 * @property {number} backlog_bytes
 * @property {number} backlog_limit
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
 * @property {number} hot_bytes
 * @property {number} pending_bytes
 * @property {number} cold_bytes
 * @property {boolean} [has_key]
 */

export {};
