package io.sluice.sql;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import java.util.List;

/** The declared or inferred types of a statement's {@code $1..$n}, and its result columns. */
public record StatementTypes(List<DataType> placeholderTypes, List<Column> columns) {}
