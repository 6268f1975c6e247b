/** The scan operator, which turns a {@link io.sluice.storage.scan.TableScan} into batches. */
package io.sluice.execution.scan;
