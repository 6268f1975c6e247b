/**
 * What a coordinator sends to a worker: a {@link io.sluice.plan.QueryPlan} of stages, each a tree
 * of {@link io.sluice.plan.PlanNode}s. Plans are immutable and hold no literal that varies between
 * executions, so both sides cache them by statement shape.
 */
package io.sluice.plan;
