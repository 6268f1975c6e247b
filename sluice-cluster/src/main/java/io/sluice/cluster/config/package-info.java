/** The settings of a node, and the injected services on which all of its logic runs. */
package io.sluice.cluster.config;
