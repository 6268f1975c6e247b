package io.sluice.cluster.api;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import java.util.List;

/** The resolved types of a statement's parameters {@code $1..$n}, and its result columns. */
public record StatementDescription(List<DataType> parameterTypes, List<Column> columns) {}
