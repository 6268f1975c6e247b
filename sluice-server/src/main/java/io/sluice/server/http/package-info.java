/** The HTTP port: the query API, the console, health and metrics. */
package io.sluice.server.http;
