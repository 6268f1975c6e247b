/** A node's options, and their sources: flags, the environment and a configuration file. */
package io.sluice.server.config;
