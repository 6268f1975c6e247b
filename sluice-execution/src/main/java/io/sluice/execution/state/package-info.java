/**
 * Growable operator state in pooled pages. Growth never copies more than one page, and a {@link
 * io.sluice.execution.state.StateArena} releases all structures of an operator at once.
 */
package io.sluice.execution.state;
