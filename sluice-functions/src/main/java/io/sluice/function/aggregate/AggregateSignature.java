package io.sluice.function.aggregate;

import io.sluice.columnar.DataType;
import java.util.List;

/**
 * The types of a resolved aggregate call. The binder casts each argument to its type.
 *
 * @param withinGroupTypes the types of the WITHIN GROUP keys; empty unless the function is an
 *     ordered-set aggregate
 */
public record AggregateSignature(
    List<DataType> argumentTypes, List<DataType> withinGroupTypes, DataType resultType) {}
