/**
 * Vectorized evaluation of expressions, and the operators that do nothing else.
 *
 * <p>{@link io.sluice.expression.ExpressionCompiler} runs once for a plan. Each stage instance then
 * creates a tree of {@link io.sluice.expression.Evaluator}s. A subtree without columns is computed
 * once, and a subtree over one dictionary column once for each code. A branch of CASE, COALESCE,
 * AND or OR sees only the rows that reach it, unless it is <i>speculable</i>: cheap and unable to
 * fail.
 */
package io.sluice.expression;
