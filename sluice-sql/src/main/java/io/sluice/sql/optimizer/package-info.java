/**
 * Rewrites of logical plans: decorrelation, predicate push-down, semi-join reduction and join
 * order. Every rewrite holds for all parameter values, so its result can be cached by statement
 * shape; the values of the first execution only steer estimates.
 */
package io.sluice.sql.optimizer;
