/** Removing the values of deleted rows from the shared dictionaries. */
package io.sluice.storage.cache.erasure;
