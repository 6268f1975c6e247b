/**
 * Tables and their immutable snapshots, on coordinators. A snapshot keeps one summary for each
 * manifest, so the cost of selecting splits does not grow with the number of files.
 */
package io.sluice.storage.catalog;
