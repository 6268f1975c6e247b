/** The dictionaries that a tenant's segments share, in memory and on disk. */
package io.sluice.storage.cache.dictionary;
