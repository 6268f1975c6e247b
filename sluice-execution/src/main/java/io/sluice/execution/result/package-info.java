/**
 * Encodes a query's final batches into the bytes that the client receives, and computes the result
 * checksum. This runs on the worker of the final stage, so that a coordinator only forwards bytes.
 */
package io.sluice.execution.result;
