/** The memory, disk space and background threads that all parts of the cache share. */
package io.sluice.storage.cache.resource;
