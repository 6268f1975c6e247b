/**
 * Maps the keys of rows to dense ids.
 *
 * <p>A {@link io.sluice.execution.hash.KeyTable} answers from a {@link
 * io.sluice.execution.hash.CodeCache}, which is indexed directly by dictionary codes and small
 * integers, and hashes a key only if that cache cannot identify it. Keys compare bitwise, and NULL
 * is an ordinary key.
 */
package io.sluice.execution.hash;
