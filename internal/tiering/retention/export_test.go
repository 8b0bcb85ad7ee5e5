package retention

var PlanCommand = planCommand
