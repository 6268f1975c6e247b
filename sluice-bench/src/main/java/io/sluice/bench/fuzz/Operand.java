package io.sluice.bench.fuzz;

/** A column, or an expression that an enclosing expression uses as if it were one. */
record Operand(String sql, ValueType type) {}
