package io.sluice.function;

import io.sluice.columnar.DataType;
import java.util.List;

/**
 * The overload that a call uses.
 *
 * @param argumentTypes the types to which the caller converts the arguments
 * @param resultType for a set-returning function, the type of each value
 */
public record ResolvedFunction(
    String name, List<DataType> argumentTypes, DataType resultType, boolean setReturning) {}
