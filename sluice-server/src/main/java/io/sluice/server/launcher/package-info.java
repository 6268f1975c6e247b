/** Starts, lists, restarts and stops the node processes of one machine. */
package io.sluice.server.launcher;
