package io.sluice.cluster.coordinator;

import io.sluice.storage.catalog.Catalog;

/** The services that a node needs in addition to its {@code NodeRuntime} to be a coordinator. */
public record CoordinatorRuntime(Catalog catalog, SpoolSpace spoolSpace) {}
