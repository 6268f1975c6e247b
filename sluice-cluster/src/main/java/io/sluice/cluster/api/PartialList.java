package io.sluice.cluster.api;

import java.util.List;

/** Rows from all coordinators, apart from those of {@code unreachableCoordinators}. */
public record PartialList<T>(List<T> rows, List<String> unreachableCoordinators) {}
