/** What the cache holds: tables, their file groups, and the segments of those. */
package io.sluice.storage.cache.group;
