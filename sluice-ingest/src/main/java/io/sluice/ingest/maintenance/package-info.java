/**
 * Compacts tables, applies their retention, and deletes unused files. Any number of coordinators
 * may do so at once: each step is a commit that checks its inputs.
 */
package io.sluice.ingest.maintenance;
