package io.sluice.columnar;

/** A named column of a table or a result. */
public record Column(String name, DataType type) {}
