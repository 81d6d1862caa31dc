package io.kopra.cli.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Forwards TCP connections on loopback, with the delays and cuts of a wide-area network. Not thread-safe. */
public final class WanProxy implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final Map<List<String>, LinkState> linksBySites = new HashMap<>();
    private final Set<ProxyConfig.Route> boundRoutes = new HashSet<>();

    public WanProxy(int threadCount) {
        eventLoops = new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory());
    }

    /** Updates the links, and listens on the routes that are new. */
    public void applyConfig(ProxyConfig config) throws IOException {
        config.links().forEach(link -> getLink(link.fromSite(), link.toSite()).applyConfig(link));
        for (ProxyConfig.Route route : config.routes()) {
            if (boundRoutes.add(route)) {
                bindRoute(route);
            }
        }
    }

    private LinkState getLink(String fromSite, String toSite) {
        return linksBySites.computeIfAbsent(List.of(fromSite, toSite), _ -> new LinkState());
    }

    private void bindRoute(ProxyConfig.Route route) throws IOException {
        InetSocketAddress targetAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), route.targetPort());
        LinkState forwardLink = getLink(route.sourceSite(), route.targetSite());
        LinkState reverseLink = getLink(route.targetSite(), route.sourceSite());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        new ProxyConnection(caller, targetAddress, forwardLink, reverseLink).startForwarding();
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), route.listenPort())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot listen on port %d: %s"
                            .formatted(route.listenPort(), binding.cause().getMessage()),
                    binding.cause());
        }
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
