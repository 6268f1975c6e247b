package io.sluice.sql;

import io.sluice.plan.QueryPlan;

/**
 * The forms of a query's plan, which have the same scans and give the same result.
 *
 * @param singleStagePlan one stage with one partition, for a query that reads few rows
 * @param singleWorkerPlan parallel stages that run on one worker; {@code distributedPlan} itself if
 *     that is no different
 * @param distributedPlan parallel stages joined by exchanges
 * @param widePlan for many workers, where fewer joins are worth a broadcast; {@code
 *     distributedPlan} itself if that is no different
 */
public record OptimizedQuery(
    QueryPlan singleStagePlan,
    QueryPlan singleWorkerPlan,
    QueryPlan distributedPlan,
    QueryPlan widePlan) {}
