package com.nivaro.velocity.engine;

/**
 * What a replica knows of accepted data loss without the metadata.
 *
 * @param timeline that of its epoch, in which a write that it receives now is logged
 * @param appliedTimeline that of its last applied command
 * @param fenceCount how many fences of decisions it has applied
 */
public record LossProgress(long timeline, long appliedTimeline, long fenceCount) {}
